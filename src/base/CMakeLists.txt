catena_add_component(base DEPENDS fmt::fmt spdlog::spdlog absl::btree absl::flat_hash_map
                     absl::flat_hash_set absl::inlined_vector absl::strings absl::time
                     PkgConfig::isal PkgConfig::xxhash)
configure_file(version.h.in ${PROJECT_BINARY_DIR}/generated/base/version.h @ONLY)
