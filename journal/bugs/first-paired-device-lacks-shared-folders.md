# A first device that was paired lacked the shared folders

An independent model-run test found this. After a profile with the phrase had paired the user's first device, no device could read a shared folder.

**Cause.** `Pairing::finish` never called `Namespace::admit_devices`.

**Fix.** It does so whenever it has the phrase's keys, so `--use-phrase devices pair` also repairs what release 0.4 has left.

**Test.** `profiles::first_paired_device_gets_every_key_or_is_not_enrolled`.
