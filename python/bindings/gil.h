// Releases and acquires the GIL safely while the interpreter exits.
//
// Before 3.14, CPython calls pthread_exit in a daemon thread that takes the GIL during
// finalization, and unwinding through a C++ destructor then aborts the process. Here such a thread
// sleeps until the process ends, as it does from 3.14.
#pragma once

#include <Python.h>

namespace keylease::python {

// Marks a call into the library, during which other Python threads run.
class ScopedGilRelease {
 public:
  ScopedGilRelease();
  ScopedGilRelease(const ScopedGilRelease&) = delete;
  ScopedGilRelease& operator=(const ScopedGilRelease&) = delete;
  ~ScopedGilRelease();

 private:
  PyThreadState* thread_state_;
};

// May be used on any thread.
class ScopedGilAcquire {
 public:
  ScopedGilAcquire();
  ScopedGilAcquire(const ScopedGilAcquire&) = delete;
  ScopedGilAcquire& operator=(const ScopedGilAcquire&) = delete;
  ~ScopedGilAcquire();

 private:
  PyGILState_STATE state_;
};

// Sleeps until the process ends.
[[noreturn]] void SuspendThread();

// If a daemon thread is still in the library after Python has finalized, ends the process without
// the C and C++ exit handlers, which would destroy OpenSSL's and gRPC's state under that thread.
void InstallExitHandler();

}  // namespace keylease::python
