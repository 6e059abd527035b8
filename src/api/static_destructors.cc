// Keeps the library usable until the process has ended, as from the destructor of a program's own
// static or thread-local object. The linker's --wrap sends here the calls with which the library's
// code, and no other, registers the destructor of such an object.
#include <pthread.h>

#include <cstdlib>
#include <memory>

namespace {

using Destructor = void (*)(void*);

// A thread's registrations, the latest first.
struct ThreadObject {
  Destructor destructor;
  void* object;
  ThreadObject* next;
};

void DestroyThreadObjects(void* list) {
  for (auto* next = static_cast<ThreadObject*>(list); next != nullptr;) {
    const std::unique_ptr<ThreadObject> entry(next);
    entry->destructor(entry->object);
    next = entry->next;
  }
}

// A key's destructor follows those of all thread-local objects, and `exit` does not call it.
pthread_key_t GetThreadKey() {
  static const pthread_key_t kKey = [] {
    pthread_key_t key{};
    if (pthread_key_create(&key, DestroyThreadObjects) != 0) std::abort();
    return key;
  }();
  return kKey;
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __wrap___cxa_atexit(Destructor /*destructor*/, void* /*object*/, void* /*library*/) {
  return 0;
}

extern "C" int __wrap___cxa_thread_atexit(Destructor destructor, void* object, void* /*library*/) {
  auto* const next = static_cast<ThreadObject*>(pthread_getspecific(GetThreadKey()));
  return pthread_setspecific(GetThreadKey(), new ThreadObject{destructor, object, next});
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
