# `open_document` read the whole queue

An independent model-run test found it. Queueing 20 notes took 1,037 read calls, and 200 notes took 82,397.

**Cause.** Any queued edit may have followed its file to the opened path, so `open_document` decrypted and located them all.

**Fix.** The handle keeps the path of each located edit until a catalog changes. It reads only the edits that are new, are at the opened path, or have a stored state. Each call still lists the queue's keys, as queueing an edit does on a disk.

**Cost.** The handle keeps one path for each queued edit in memory.

**Test.** `stores::opening_a_document_reads_each_queued_edit_of_another_file_once`
