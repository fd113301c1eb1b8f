#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace catena {

using HttpHeaders = std::map<std::string, std::string>;  // Names are in lower case.

struct HttpRequest {
  std::string method;
  std::string target;  // The percent-encoded path and query.
  HttpHeaders headers;
  std::string body;
  std::string client_address;  // Set by the server, as "host:port".
};

struct HttpResponse {
  unsigned status = 200;
  HttpHeaders headers;
  std::string body;
};

// PEM files. A server needs a certificate; a client presents one only if it is set.
struct TlsFiles {
  std::filesystem::path ca_certificate;
  std::filesystem::path certificate;
  std::filesystem::path private_key;
};

// Returns the value of the header `name`, or an empty string.
inline std::string get_header(const HttpHeaders& headers, const std::string& name) {
  const auto found = headers.find(name);
  return found == headers.end() ? std::string() : found->second;
}

}  // namespace catena
