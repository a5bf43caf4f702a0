# `init` on a second network failed even with the `--use-phrase` that its error advised

The setup of an older regression script showed it, after [a profile stopped getting a second user](account-on-second-network-creates-other-owner.md).

**Cause.** `init` used only the stored phrase, which a profile with a device key lacks.

**Fix.** With `--use-phrase`, it reads the phrase of the profile's user from stdin, and does not store it.

**Cost.** None.

**Test.** `profiles::init_with_the_phrase_creates_the_users_bucket_on_another_network`
