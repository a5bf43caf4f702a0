# `init` named a file with another key's phrase

An independent model-run test found this. It tested only whether the file exists. It now names the file only if that phrase owns the bucket. The test is `profiles::profile_gets_no_second_user_on_another_network`.

**Cost.** None.
