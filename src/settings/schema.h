#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/error.h"
#include "base/ids.h"

// Describes the keys of a TOML file once, for loading, formatting and command-line overrides.
namespace catena {

enum class ValueType : std::uint8_t { kString, kInteger, kBoolean, kPath };

// Converts one variable from and to text. It refers to the variable, which must outlive it.
struct Binding {
  ValueType type = ValueType::kString;
  std::function<Status(const std::string&)> parse;
  std::function<std::string()> format;  // Returns an empty string to omit the key.
};

Binding bind_string(std::string& value);
Binding bind_name(std::string& value);  // Letters, digits, '.', '_' and '-'.
Binding bind_host(std::string& value);  // A host name or an IP address.
Binding bind_address(std::string& value);
Binding bind_path(std::filesystem::path& value);
Binding bind_boolean(bool& value);
Binding bind_boolean(std::optional<bool>& value);
Binding bind_integer(std::uint32_t& value, std::uint32_t minimum, std::uint32_t maximum);
Binding bind_size(std::uint64_t& value);
Binding bind_duration(Duration& value, Duration minimum, Duration maximum);
Binding bind_cluster_id(std::uint64_t& value);
Binding bind_node_id(NodeId& value);

inline constexpr bool kRequired = true;

struct Field {
  std::string key;  // Dotted if it is in a subtable.
  Binding binding;
  bool is_required = false;
};

// An array of values, such as admin_addresses = [...].
struct ValueArray {
  std::string key;
  std::vector<std::string>* values = nullptr;
  Binding (*bind)(std::string&) = nullptr;
};

// A subtable with arbitrary keys. The keys of `values` include the subtable's name.
struct OpenTable {
  std::string key;
  std::map<std::string, std::string>* values = nullptr;
};

struct Schema;

// An array of tables, such as [[hosts]].
struct TableArray {
  std::string key;
  std::size_t size = 0;
  std::function<Schema(std::size_t index)> get_element;  // Appends one if `index` is the size.
};

struct Schema {
  std::vector<Field> fields;
  std::vector<ValueArray> value_arrays;
  std::vector<OpenTable> open_tables;
  std::vector<TableArray> table_arrays;
};

template <typename Element>
TableArray bind_table_array(std::string key, std::vector<Element>& elements,
                            Schema (*make_schema)(Element&)) {
  return {std::move(key), elements.size(), [&elements, make_schema](std::size_t index) {
            return make_schema(index < elements.size() ? elements[index] : elements.emplace_back());
          }};
}

// Assigns the variables of `schema`. An error names the file, the line, the key and the value.
Status load_toml_file(const std::filesystem::path& path, const Schema& schema);
std::string format_toml(const Schema& schema);
// Assigns one field, or one entry of an open table.
Status set_value(const Schema& schema, const std::string& key, const std::string& value);

}  // namespace catena
