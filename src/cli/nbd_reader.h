#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/interval_set.h"
#include "io/socket.h"
#include "nbd/protocol.h"

namespace catena {

// A blocking NBD client for an export that never changes. It reconnects when its connection ends.
class NbdReader {
 public:
  // `context` is the meta context of find_ranges. It connects with the first request.
  NbdReader(const SocketAddress& address, std::string export_name, std::string context,
            Duration reconnect_timeout);

  // Makes the first connection wait for a restarting gateway too.
  void expect_gateway() { was_connected_ = true; }

  // Returns the parts of `range`, which is below 4 GiB long, whose lowest status bit is `is_set`.
  Result<std::vector<Interval>> find_ranges(Interval range, bool is_set);
  // Requests all ranges at once, and returns the data of each.
  Result<std::vector<std::string>> read_ranges(std::span<const Interval> ranges);

 private:
  // Returns the payload of each reply.
  Result<std::vector<std::string>> run_requests(std::span<const nbd::Request> requests);
  Result<std::vector<std::string>> exchange_requests(std::span<const nbd::Request> requests);
  Status connect();
  // Returns the number of replies before the acknowledgment.
  Result<int> send_option(nbd::Option option, const std::string& data);
  // These fail with kUnavailable if the connection has ended.
  Status send_bytes(ByteSpan bytes);
  Result<std::string> receive_bytes(std::size_t length);
  template <typename Value>
  Result<Value> receive_value();
  Status wait_for_socket(short events);

  SocketAddress address_;
  std::string export_name_;
  std::string context_;
  Duration reconnect_timeout_;
  FileDescriptor socket_;
  bool is_connected_ = false;
  bool was_connected_ = false;
};

}  // namespace catena
