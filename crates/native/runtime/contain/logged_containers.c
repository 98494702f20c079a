/* libstdc++ links the nodes of `std::map`, `std::set` and `std::list` in its own code, which keeps no log. The pass
 * calls these first, to log every node that such a call can change. */
#include "cordon_undo.h"

struct tree_node {
    int colour;
    struct tree_node *parent;
    struct tree_node *left;
    struct tree_node *right;
};

struct list_node {
    struct list_node *next;
    struct list_node *previous;
};

/* How far below a node on the path to the root its rotations and changes of colour can reach. */
enum { INSERTION_REACH = 2, ERASURE_REACH = 4 };

static void save_subtree(const struct tree_node *node, const struct tree_node *skipped, int reach) {
    if (!node || node == skipped) return;
    cordon_undo_save(node, sizeof *node);
    if (!reach) return;
    save_subtree(node->left, skipped, reach - 1);
    save_subtree(node->right, skipped, reach - 1);
}

static void save_path(const struct tree_node *node, const struct tree_node *header, int reach) {
    cordon_undo_save(header, sizeof *header);
    for (const struct tree_node *below = NULL; node != header; below = node, node = node->parent)
        save_subtree(node, below, reach);
}

void cordon_undo_tree_insert(bool left, struct tree_node *added, struct tree_node *parent, struct tree_node *header) {
    (void)left;
    if (!cordon_undo_open()) return;
    cordon_undo_save(added, sizeof *added);
    save_path(parent, header, INSERTION_REACH);
}

void cordon_undo_tree_erase(struct tree_node *node, struct tree_node *header) {
    if (!cordon_undo_open()) return;
    /* A node with two children changes places with its successor. */
    if (node->left && node->right)
        for (node = node->right; node->left;) node = node->left;
    save_path(node, header, ERASURE_REACH);
}

static void save_with_previous(const struct list_node *node) {
    cordon_undo_save(node, sizeof *node);
    cordon_undo_save(node->previous, sizeof *node);
}

void cordon_undo_list_hook(struct list_node *added, struct list_node *position) {
    cordon_undo_save(added, sizeof *added);
    save_with_previous(position);
}

void cordon_undo_list_unhook(struct list_node *node) {
    save_with_previous(node);
    cordon_undo_save(node->next, sizeof *node);
}

void cordon_undo_list_transfer(struct list_node *position, struct list_node *first, struct list_node *last) {
    save_with_previous(position);
    save_with_previous(first);
    save_with_previous(last);
}
