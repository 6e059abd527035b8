# The installed C++ interface

## Problem

A hospital's C++ service could use the client only from inside this source tree. The headers of
`src/client` include Abseil and generated protobuf classes, and the tree builds only with Clang 19,
while Debian 12's default compiler is GCC 12.

## Options

None of the alternatives was built, so there are no measurements to compare.

| Option | Outcome |
|---|---|
| Install the headers of `src/client` and the static libraries | Rejected: every internal type becomes an interface, and users need our Abseil and protobuf |
| A C interface with a header-only wrapper | Rejected: a second layer of conversions, for other languages that nobody has asked for |
| Three standard-library headers over one shared library | Chosen |

## Decisions

- **Exceptions.** C++20 has no `std::expected`, and a status class of our own can be ignored.
  `Error` has the code as the text that the command line prints, so a new code changes no header.
- **A version script, not visibility attributes.** The static libraries are compiled once, with
  default visibility. The interface is in the inline namespace `keylease::api`, which gives the
  script one prefix to export. The test fails on any other exported symbol.
- **Tables are converted in `src/client`**, with the column matching and categories that the command
  line and Python use. A table with column names is refused for an input without them, because
  matching by position would ignore the names. A text in a numeric column is refused, not parsed.
- **The interface test gets its cluster from the installed programs.** `libkeylease` contains the
  generated protobuf code, and protobuf permits one registration of a file per process, so the test
  does not link `TestCluster`.

A `Table` is held in memory, and copied once into matrices. A larger input takes several calls.
