#include "deploy/gateway_user.h"

#include <fcntl.h>
#include <pwd.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/assign_or_return.h"
#include "base/file.h"
#include "io/file_descriptor.h"
#include "settings/data_directory.h"
#include "settings/node_config.h"
#include "settings/socket_link.h"

namespace catena {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kSameOwner = -1;

struct Ownership {
  uid_t user;
  gid_t group;
  mode_t directory_mode;
  mode_t file_mode;
};

// Another user controls the directory's entries, so no symbolic or hard link is followed.
Status set_ownership(const fs::path& path, const Ownership& ownership) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status{};
  if (!file.is_valid() || fstat(file.get(), &status) != 0) {
    return make_file_error("open", path);
  }
  if (!S_ISDIR(status.st_mode) && status.st_nlink != 1) {
    return make_error(ErrorCode::kFailedPrecondition, "'{}' has link_count={}, expected 1",
                      path.string(), status.st_nlink);
  }
  // The users of the gateway's socket read the owner file.
  const mode_t file_mode =
      path.filename() == kOwnerFileName ? kPublicFileMode : ownership.file_mode;
  const mode_t mode = S_ISDIR(status.st_mode) ? ownership.directory_mode : file_mode;
  if (fchown(file.get(), ownership.user, ownership.group) != 0 || fchmod(file.get(), mode) != 0) {
    return make_file_error("change the owner of", path);
  }
  return {};
}

Status set_directory_ownership(const fs::path& directory, const Ownership& ownership) {
  CATENA_RETURN_IF_ERROR(set_ownership(directory, ownership));
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (is_regular_file(entry.symlink_status())) {
      CATENA_RETURN_IF_ERROR(set_ownership(entry.path(), ownership));
    } else if (is_socket(entry.symlink_status()) &&
               lchown(entry.path().c_str(), ownership.user, ownership.group) != 0) {
      return make_file_error("change the owner of", entry.path());
    }
  }
  return {};
}

}  // namespace

Status grant_gateway_files(const fs::path& config_file, const std::string& user_name) {
  CATENA_ASSIGN_OR_RETURN(const NodeConfig config, load_node_config(config_file));
  if (get_role(config.id) != Role::kGateway) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' configures {}, which is not a gateway",
                      config_file.string(), config.id);
  }
  const passwd* user = getpwnam(user_name.c_str());
  if (user == nullptr) {
    return make_error(ErrorCode::kNotFound, "user '{}' does not exist", user_name);
  }
  const fs::path node_directory = fs::absolute(config_file).parent_path();
  struct stat host_directory{};
  if (stat(node_directory.parent_path().c_str(), &host_directory) != 0) {
    return make_file_error("inspect", node_directory.parent_path());
  }
  CATENA_RETURN_IF_ERROR(create_private_directory(config.data_directory));
  CATENA_RETURN_IF_ERROR(create_socket_link(config.gateway));
  for (const fs::path& directory : {node_directory, config.data_directory}) {
    fs::permissions(directory.parent_path(), fs::perms::others_exec, fs::perm_options::add);
  }
  CATENA_RETURN_IF_ERROR(
      set_directory_ownership(node_directory, {kSameOwner, user->pw_gid, 0750, 0640}));
  return set_directory_ownership(config.data_directory,
                                 {user->pw_uid, host_directory.st_gid, S_ISGID | 0711, 0600});
}

}  // namespace catena
