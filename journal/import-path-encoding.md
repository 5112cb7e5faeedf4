# No import worked from a directory whose name is not UTF-8

**Who found it.** An independent test of bank files, by a model.

**How it showed.** While the office's server ran, an import failed with "path contains invalid UTF-8 characters".

**Cause.** Since the [canonical path identifies a list](bank-list-directories.md), it is sent to the server as JSON.

**Fix.** Invalid bytes in a file's name and path are replaced.

**Cost.** None.

**Tests.** `test_imports_a_list_whose_path_is_not_utf8`.
