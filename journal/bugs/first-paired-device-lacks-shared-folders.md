# A first device that was paired lacked the shared folders

An independent model-run test found this. After a profile with the phrase had paired the user's first device, no device could read a shared folder.

**Cause.** `Pairing::finish` never called `Namespace::admit_devices`.

**Fix.** It does so whenever it has the phrase's keys. `enroll_device` now calls it for every device, so `init --recover` repairs what release 0.4 has left. That delays a later enrollment by at most 10 s.

**Cost.** A pairing with the phrase opens each shared folder. A later enrollment waits for that for up to 10 s. That was not measured.

**Test.** `profiles::first_paired_device_gets_every_key_or_is_not_enrolled`.
