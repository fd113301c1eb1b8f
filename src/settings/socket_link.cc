#include "settings/socket_link.h"

#include "base/file.h"

namespace catena {
namespace {

Status replace_link(const std::filesystem::path& link, const std::filesystem::path& target) {
  std::error_code error;
  if (read_symlink(link, error) == target) {
    return {};
  }
  if (!error) {
    remove(link, error);
  }
  create_symlink(target, link, error);
  if (error) {
    return make_file_error("create the link", link, error.value());
  }
  return {};
}

}  // namespace

std::filesystem::path get_tls_socket_path(std::filesystem::path nbd_socket) {
  return nbd_socket.replace_extension(".tls");
}

Status create_socket_link(const GatewaySettings& gateway) {
  if (gateway.nbd_socket_link.empty() || gateway.nbd_socket.empty()) {
    return {};
  }
  CATENA_RETURN_IF_ERROR(replace_link(gateway.nbd_socket_link, gateway.nbd_socket));
  return gateway.nbd_tls_address.empty()
             ? Status()
             : replace_link(get_tls_socket_path(gateway.nbd_socket_link),
                            get_tls_socket_path(gateway.nbd_socket));
}

}  // namespace catena
