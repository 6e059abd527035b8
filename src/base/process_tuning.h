// Process-wide settings. journal/decisions/data-path.md has the gains of those on the data path.
#pragma once

namespace keylease {

// A program calls these at its start, before any other thread exists. A library must not.

// Occupies each closed standard descriptor. Otherwise the next file or socket would get that
// number, and with it the program's messages. Reading the input or writing the output still fails.
void ReserveStandardDescriptors();

// Debian builds Abseil with assertions, so each lock inside gRPC would update a global graph.
void DisableDeadlockDetection();

// Keeps freed payload buffers mapped, up to about 512 MiB, so that the next ones take no page
// faults.
void RetainFreedMemory();

}  // namespace keylease
