#include "settings/schema.h"

#include <absl/strings/str_split.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/assign_or_return.h"
#include "base/file.h"

namespace catena {
namespace {

constexpr std::size_t kMaxQuotedLength = 40;

template <typename Entry>
const Entry* find_entry(const std::vector<Entry>& entries, std::string_view key) {
  const auto position = std::ranges::find(entries, key, &Entry::key);
  return position == entries.end() ? nullptr : &*position;
}

const OpenTable* find_open_table(const Schema& schema, std::string_view key) {
  const std::size_t dot = key.find('.');
  return dot == std::string_view::npos ? nullptr
                                       : find_entry(schema.open_tables, key.substr(0, dot));
}

bool is_known_table(const Schema& schema, const std::string& key) {
  return find_entry(schema.open_tables, key) != nullptr ||
         find_open_table(schema, key) != nullptr ||
         std::ranges::any_of(schema.fields, [&key](const Field& field) {
           return field.key.starts_with(key + ".");
         });
}

Result<std::string> get_text(const toml::node& node, const std::string& key) {
  if (const auto* text = node.as_string()) {
    return text->get();
  }
  if (const auto* integer = node.as_integer()) {
    return std::to_string(integer->get());
  }
  if (const auto* number = node.as_floating_point()) {
    return fmt::format("{}", number->get());
  }
  if (const auto* boolean = node.as_boolean()) {
    return boolean->get() ? "true" : "false";
  }
  return make_error(ErrorCode::kInvalidArgument, "{}: expected a string, a number or a boolean",
                    key);
}

Status parse_value(const Binding& binding, const std::string& key, const std::string& text) {
  if (const Status status = binding.parse(text); !status) {
    return make_error(status.error().code, "{}: {}", key, status.error().message);
  }
  return {};
}

class TomlReader {
 public:
  explicit TomlReader(std::filesystem::path path) : path_(std::move(path)) {}

  Status read_table(const toml::table& table, const Schema& schema) const {
    std::set<std::string> assigned_keys;
    CATENA_RETURN_IF_ERROR(read_entries(table, "", schema, assigned_keys));
    for (const Field& field : schema.fields) {
      if (field.is_required && !assigned_keys.contains(field.key)) {
        return make_located_error(table.source(), fmt::format("missing key '{}'", field.key));
      }
    }
    return {};
  }

  [[nodiscard]] Status make_located_error(const toml::source_region& source,
                                          std::string_view message) const {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path_.string(), source.begin.line,
                      message);
  }

 private:
  Status read_entries(const toml::table& table, const std::string& prefix, const Schema& schema,
                      std::set<std::string>& assigned_keys) const {
    for (const auto& [name, node] : table) {
      const std::string key = prefix + std::string(name.str());
      if (node.is_table() && is_known_table(schema, key)) {
        CATENA_RETURN_IF_ERROR(read_entries(*node.as_table(), key + ".", schema, assigned_keys));
      } else if (const TableArray* array = find_entry(schema.table_arrays, key)) {
        CATENA_RETURN_IF_ERROR(read_table_array(node, *array));
      } else if (const Status status = read_value(node, key, schema); !status) {
        return make_located_error(node.source(), status.error().message);
      }
      if (node.value<std::string>() != "") {
        assigned_keys.insert(key);
      }
    }
    return {};
  }

  Status read_table_array(const toml::node& node, const TableArray& array) const {
    if (!node.is_array_of_tables()) {
      return make_located_error(node.source(),
                                fmt::format("{0}: expected [[{0}]] tables", array.key));
    }
    std::size_t index = 0;
    for (const toml::node& element : *node.as_array()) {
      CATENA_RETURN_IF_ERROR(read_table(*element.as_table(), array.get_element(index++)));
    }
    return {};
  }

  static Status read_value_array(const toml::node& node, const ValueArray& array) {
    if (!node.is_array()) {
      return make_error(ErrorCode::kInvalidArgument, "{}: expected an array", array.key);
    }
    for (const toml::node& element : *node.as_array()) {
      CATENA_ASSIGN_OR_RETURN(const std::string text, get_text(element, array.key));
      CATENA_RETURN_IF_ERROR(
          parse_value(array.bind(array.values->emplace_back()), array.key, text));
    }
    return {};
  }

  Status read_value(const toml::node& node, const std::string& key, const Schema& schema) const {
    if (const ValueArray* array = find_entry(schema.value_arrays, key)) {
      return read_value_array(node, *array);
    }
    const Field* field = find_entry(schema.fields, key);
    if (field == nullptr && find_open_table(schema, key) == nullptr) {
      return make_error(ErrorCode::kInvalidArgument, "unknown key '{}'", key);
    }
    CATENA_ASSIGN_OR_RETURN(std::string text, get_text(node, key));
    if (field != nullptr && field->binding.type == ValueType::kPath && !text.empty()) {
      text = (std::filesystem::absolute(path_).parent_path() / text).lexically_normal();
    }
    return set_value(schema, key, text);
  }

  std::filesystem::path path_;
};

// Returns the table that holds the dotted `key`, and removes that table's name from `key`.
toml::table& get_parent_table(toml::table& table, std::string& key) {
  const std::size_t dot = key.find('.');
  if (dot == std::string::npos) {
    return table;
  }
  toml::table& child = *table.emplace<toml::table>(key.substr(0, dot)).first->second.as_table();
  key.erase(0, dot + 1);
  return get_parent_table(child, key);
}

void insert_value(toml::table& root, std::string key, ValueType type, const std::string& text) {
  if (text.empty()) {
    return;
  }
  toml::table& table = get_parent_table(root, key);
  if (type == ValueType::kInteger) {
    table.insert(key, std::stoll(text));
  } else if (type == ValueType::kBoolean) {
    table.insert(key, text == "true");
  } else {
    table.insert(key, text);
  }
}

toml::table build_table(const Schema& schema) {
  toml::table table;
  for (const Field& field : schema.fields) {
    insert_value(table, field.key, field.binding.type, field.binding.format());
  }
  for (const OpenTable& open_table : schema.open_tables) {
    for (const auto& [key, value] : *open_table.values) {
      insert_value(table, key, ValueType::kString, value);
    }
  }
  for (const ValueArray& array : schema.value_arrays) {
    for (const std::string& value : *array.values) {
      table.emplace<toml::array>(array.key).first->second.as_array()->push_back(value);
    }
  }
  for (const TableArray& array : schema.table_arrays) {
    for (std::size_t index = 0; index < array.size; ++index) {
      table.emplace<toml::array>(array.key).first->second.as_array()->push_back(
          build_table(array.get_element(index)));
    }
  }
  return table;
}

}  // namespace

Status load_toml_file(const std::filesystem::path& path, const Schema& schema) {
  CATENA_ASSIGN_OR_RETURN(const std::string content, read_file(path));
  const TomlReader reader(path);
  try {
    return reader.read_table(toml::parse(content), schema);
  } catch (const toml::parse_error& error) {
    const std::vector<std::string> lines = absl::StrSplit(content, '\n');
    const std::string& line =
        lines[std::min<std::size_t>(error.source().begin.line - 1, lines.size() - 1)];
    return reader.make_located_error(
        error.source(), fmt::format("invalid TOML '{}': {}",
                                    line.substr(0, std::min(line.find('\r'), kMaxQuotedLength)),
                                    error.description()));
  }
}

std::string format_toml(const Schema& schema) {
  std::ostringstream stream;
  stream << toml::toml_formatter(build_table(schema), toml::format_flags::allow_unicode_strings)
         << '\n';
  return stream.str();
}

Status set_value(const Schema& schema, const std::string& key, const std::string& value) {
  if (const Field* field = find_entry(schema.fields, key)) {
    return parse_value(field->binding, key, value);
  }
  if (const OpenTable* table = find_open_table(schema, key)) {
    (*table->values)[key] = value;
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown setting '{}'", key);
}

}  // namespace catena
