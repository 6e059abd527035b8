// Any bytes are read as a hello and frames, or refused, and a frame's sizes are within their limits
// before anything is allocated.
#include "net/frames/connection.h"
#include "net/frames/hello.h"
#include "tests/fuzz/fuzz_input.h"

namespace keylease::fuzz {
namespace {

class MemoryStream final : public Stream {
 public:
  explicit MemoryStream(std::string bytes) : bytes_(std::move(bytes)) {}

  Task<absl::StatusOr<PeerCertificate>> Authenticate() override { co_return PeerCertificate(); }
  Task<absl::Status> Read(std::span<char> destination) override {
    if (destination.size() > bytes_.size()) co_return absl::UnavailableError("end of stream");
    bytes_.erase(0, bytes_.copy(destination.data(), destination.size()));
    co_return absl::OkStatus();
  }
  Task<absl::Status> Write(std::span<const std::string_view> pieces) override {
    for (const std::string_view piece : pieces) bytes_ += piece;
    co_return absl::OkStatus();
  }

  std::string& GetBytes() { return bytes_; }

 private:
  std::string bytes_;
};

Task<void> FuzzFrames(FuzzInput input) {
  MemoryStream stream("");
  v1::Hello hello;
  hello.set_newest_version(2);
  (co_await net::WriteFrame(stream, net::kHelloCallId, hello.SerializeAsString())).IgnoreError();
  (co_await net::WriteFrame(stream, 1, "header")).IgnoreError();
  input.ApplyEdits(stream.GetBytes());
  if (!(co_await net::ReadHello(stream)).ok()) co_return;
  while (true) {
    const absl::StatusOr<net::FrameSizes> sizes = co_await net::ReadFrameSizes(stream);
    if (!sizes.ok()) co_return;
    Require(
        sizes->header_size <= net::kMaxHeaderSize && sizes->payload_size <= net::kMaxPayloadSize,
        "a frame's sizes are within their limits");
    // A larger allocation would only cost time.
    if (sizes->header_size + sizes->payload_size > 1 << 16) co_return;
    const auto frame = co_await net::ReadFrameBody(stream, *sizes);
    if (!frame.ok()) co_return;
    Require(frame->message.header.size() == sizes->header_size &&
                frame->message.GetPayloadSize() == sizes->payload_size,
            "a frame has its stated sizes");
  }
}

}  // namespace
}  // namespace keylease::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  google::protobuf::SetLogHandler(nullptr);
  keylease::TaskGroup tasks;
  tasks.Spawn(keylease::fuzz::FuzzFrames({data, size}));
  keylease::fuzz::Require(tasks.GetTaskCount() == 0, "no read waits after the end of the stream");
  return 0;
}
