// Intentional races: a speculative fill against a write-back, and the reads of a sequence lock.
#pragma once

#if defined(__SANITIZE_THREAD__)
#define RACKPOOL_THREAD_SANITIZER
#elif defined(__has_feature)
#if __has_feature(thread_sanitizer)
#define RACKPOOL_THREAD_SANITIZER
#endif
#endif

#ifdef RACKPOOL_THREAD_SANITIZER
// NOLINTBEGIN(readability-identifier-naming)
extern "C" void AnnotateIgnoreReadsBegin(const char* file, int line);
extern "C" void AnnotateIgnoreReadsEnd(const char* file, int line);
// NOLINTEND(readability-identifier-naming)
#endif

namespace rackpool {

// The thread sanitizer ignores the calling thread's reads and writes while this exists.
struct IgnoredRaceScope {
#ifdef RACKPOOL_THREAD_SANITIZER
  IgnoredRaceScope() { AnnotateIgnoreReadsBegin(__FILE__, __LINE__); }
  ~IgnoredRaceScope() { AnnotateIgnoreReadsEnd(__FILE__, __LINE__); }
#endif
};

}  // namespace rackpool
