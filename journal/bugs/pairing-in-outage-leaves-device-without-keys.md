# A pairing in an outage left the new device without keys

An independent model-run test found this. A profile with the phrase paired a device while two primaries were down. Both commands exited 0, and the device could neither read nor write.

**Cause.** `Pairing::finish` dropped the `read_error` of `admit_device`.

**Fix.** With the phrase's keys, it reads the vault before it enrolls the device, and returns any later error. Such a profile can therefore not pair while its vault or a shared folder has no majority. A device still can.

**Cost.** A profile with the phrase cannot pair while its vault or a shared folder has no majority.

**Test.** `profiles::first_paired_device_gets_every_key_or_is_not_enrolled`.
