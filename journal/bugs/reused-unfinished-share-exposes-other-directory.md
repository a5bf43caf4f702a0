# Reused unfinished share exposes other directory

An independent model-run test found it. Members restored the files of a directory whose `share` had been interrupted at the same path.

**Cause.** The reused bucket kept the first copy as history.

**Fix.** `share` discards and collects everything else before `Attach`. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::bucket_of_an_interrupted_share_has_nothing_of_the_earlier_directory`
