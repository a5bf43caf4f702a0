# A share request named a provider that was sold out

**Found by** an independent model-run test.

**Symptom.** The company rejected every request until the whole vault had moved.

**Cause.** The request copied the vault's primaries.

**Fix.** It selects others if one of them cannot take the folder's plan.

**Cost.** A request reads the listings of the vault's three providers. That was not measured.

**Test.** The script of the report. No test of `cargo test` covers it.
