#include "client/connection/upload_window.h"

#include <gtest/gtest.h>

namespace keylease::client {
namespace {

using namespace std::chrono_literals;

void UploadFullWindow(UploadWindow& window, std::chrono::seconds duration) {
  const size_t upload_count = window.GetSize();
  for (size_t index = 0; index < upload_count; ++index) window.BeginUpload();
  for (size_t index = 0; index < upload_count; ++index) window.EndUpload(duration);
}

TEST(UploadWindowTest, GrowsOnAFastLinkAndShrinksOnASlowOne) {
  UploadWindow window;
  UploadFullWindow(window, 60s);
  EXPECT_EQ(window.GetSize(), 1);
  for (int round = 0; round < 7; ++round) UploadFullWindow(window, 1s);
  EXPECT_EQ(window.GetSize(), 8);
  UploadFullWindow(window, 60s);
  EXPECT_EQ(window.GetSize(), 1);
}

}  // namespace
}  // namespace keylease::client
