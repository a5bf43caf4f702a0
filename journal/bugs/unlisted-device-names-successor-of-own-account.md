# An unlisted device's other account commands acted on its own account

Status: fixed. Rank 2. Found by an independent model-run test of [the fix for `transfer`](unlisted-device-transfers-from-own-account.md).

**Symptom.** An accepted ledger loss gives up a device's enrollment. Its `account name-successor` and `account create-buckets` exited 0, and showed the owner's unchanged account.

**Cause.** The ledger takes an unknown device for an account of its own, and only `transfer` checked that.

**Fix.** `run_account_command` checks it before each subcommand that signs, except the daemon, which must start during a ledger outage. The SDK's `execute_action` does not check it.

**Cost.** One ledger query for such a command with a device key.

**Test.** [The original script](../../tests/known-bugs/fixed/unlisted-device-names-successor-of-own-account.py), which fails without the fix.
