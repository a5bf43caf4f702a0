# Notebook named dot shares all notes

An independent model-run test found it. The name `.` for a notebook shared all notes.

**Cause.** The application passed `notes/.`, which is the path `notes`. The root itself was already refused.

**Fix.** The API refuses to share or accept at a path that ends with `.`. [The design](../file-identity.md) has the costs and the limits.

**Test.** `shares::tests::folder_path_ends_with_a_name`
