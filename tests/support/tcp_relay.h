// A loopback link between a client and one server that a test can slow down or cut.
#pragma once

#include <atomic>
#include <list>
#include <string>
#include <thread>

#include "base/file_descriptor.h"

namespace keylease::test {

class TcpRelay {
 public:
  // `server_address` is "IPV4:PORT". Zero `bytes_per_second` is no limit; another value limits each
  // direction of each connection.
  explicit TcpRelay(const std::string& server_address, size_t bytes_per_second = 0);

  const std::string& GetAddress() const { return address_; }
  size_t GetConnectionCount() const { return connection_count_; }

  // From now on the present connections lose all data without being closed, as behind a firewall
  // that has forgotten them.
  void DropConnections() { dropped_count_ = connection_count_.load(); }

 private:
  void AcceptConnections(const std::stop_token& stop);
  void ForwardBytes(const std::stop_token& stop, size_t connection_index, int source,
                    int destination) const;

  const std::string server_address_;
  const size_t bytes_per_second_;
  const std::string address_;
  std::atomic<size_t> connection_count_ = 0;
  std::atomic<size_t> dropped_count_ = 0;
  std::list<FileDescriptor> sockets_;
  std::list<std::jthread> forwarders_;
  std::jthread acceptor_;
};

}  // namespace keylease::test
