# On a second network, `account` created another owner

An independent model-run test found this. It printed the account of a new phrase, which then blocked the owner's `import`.

**Cause.** `load_or_create_phrase` and `load_keys` ignored the profile's devices on other networks.

**Fix.** A profile with a device gets no new phrase. One that release 0.4 has stored for another user counts only on a network where it has a bucket, and is never deleted.

**Cost.** A profile with a device on another network needs `--use-phrase` or an enrollment before it creates a bucket.

**Test.** `profiles::profile_gets_no_second_user_on_another_network`.
