# Changed tests of archives

`only_the_owner_can_add_unconfirmed_entries` gave its archive with unconfirmed entries a fresh trailer, which no export does and [verification now rejects](../bugs/known-revoked-device-extends-archive.md).
It keeps both assertions with a trailer that is not fresh, and also asserts that rejection.

An independent model-run check read this change, and found it stricter.
