#pragma once

#include <absl/strings/ascii.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/beast/http/fields.hpp>
#include <boost/system/system_error.hpp>
#include <string>
#include <utility>

#include "base/error.h"
#include "base/host_and_port.h"
#include "http/message.h"

// What the HTTP client and server share. Not for use outside this directory.
namespace catena {

// Blocks while a name is looked up.
inline Result<boost::asio::ip::tcp::endpoint> resolve_endpoint(boost::asio::io_context& context,
                                                               const HostAndPort& address) {
  boost::system::error_code error;
  const auto results = boost::asio::ip::tcp::resolver(context).resolve(
      address.host, std::to_string(address.port), error);
  if (error) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve {}:{}: {}", address.host,
                      address.port, error.message());
  }
  return results.begin()->endpoint();
}

inline Status load_tls_files(boost::asio::ssl::context& context, const TlsFiles& files) {
  const std::filesystem::path* path = &files.ca_certificate;
  try {
    context.load_verify_file(*path);
    if (!files.certificate.empty()) {
      path = &files.certificate;
      context.use_certificate_chain_file(*path);
      path = &files.private_key;
      context.use_private_key_file(*path, boost::asio::ssl::context::pem);
    }
  } catch (const boost::system::system_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "cannot load the PEM file {}: {}",
                      path->string(), error.code().message());
  }
  return {};
}

inline HttpHeaders convert_headers(const boost::beast::http::fields& fields) {
  HttpHeaders headers;
  for (const auto& field : fields) {
    headers[absl::AsciiStrToLower(std::string(field.name_string()))] = field.value();
  }
  return headers;
}

}  // namespace catena
