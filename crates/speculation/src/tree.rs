//! A tree of tokens, rooted at the end of a text.

use std::iter::successors;
use std::ops::{Index, IndexMut};

use model::Token;

/// A node of a [`Tree`]. Good until the tree's root next moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NodeId(u32);

impl NodeId {
    /// The text's own last token.
    pub(crate) const ROOT: Self = Self(0);

    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}

/// Possible continuations of a text, with a `T` on each node. Parents come before their children.
#[derive(Clone, Debug)]
pub(crate) struct Tree<T> {
    nodes: Vec<Node<T>>,
}

#[derive(Clone, Debug, Default)]
struct Node<T> {
    /// The parent, and the token that leads here from it. Only the root has none.
    edge: Option<(NodeId, Token)>,
    newest_child: Option<NodeId>,
    older_sibling: Option<NodeId>,
    value: T,
}

impl<T: Default> Default for Tree<T> {
    fn default() -> Self {
        Self { nodes: vec![Node::default()] }
    }
}

impl<T: Default> Tree<T> {
    pub(crate) fn len(&self) -> usize {
        self.nodes.len()
    }

    /// Makes room for so many more nodes.
    pub(crate) fn reserve(&mut self, nodes: usize) {
        self.nodes.reserve(nodes);
    }

    /// Every node, parents first.
    pub(crate) fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone + use<T> {
        (0..self.nodes.len() as u32).map(NodeId)
    }

    pub(crate) fn edge(&self, node: NodeId) -> Option<(NodeId, Token)> {
        self.nodes[node.index()].edge
    }

    pub(crate) fn children(&self, node: NodeId) -> impl Iterator<Item = (NodeId, Token)> {
        let newest = self.nodes[node.index()].newest_child;
        successors(newest, |child| self.nodes[child.index()].older_sibling)
            .filter_map(|child| Some((child, self.edge(child)?.1)))
    }

    pub(crate) fn child(&self, node: NodeId, token: Token) -> Option<NodeId> {
        self.children(node).find(|&(_, edge)| edge == token).map(|(child, _)| child)
    }

    pub(crate) fn find(&self, path: &[Token]) -> Option<NodeId> {
        path.iter().try_fold(NodeId::ROOT, |node, &token| self.child(node, token))
    }

    /// The length of its path.
    pub(crate) fn depth(&self, node: NodeId) -> usize {
        successors(self.edge(node), |&(parent, _)| self.edge(parent)).count()
    }

    pub(crate) fn path(&self, node: NodeId) -> Vec<Token> {
        let edges = successors(self.edge(node), |&(parent, _)| self.edge(parent));
        let mut path: Vec<Token> = edges.map(|(_, token)| token).collect();
        path.reverse();
        path
    }

    /// A copy of `root` and everything under it, with other values.
    pub(crate) fn subtree<U: Default>(&self, root: NodeId, value: impl Fn(&T) -> U) -> Tree<U> {
        let mut copy = Tree { nodes: Vec::with_capacity(self.len() - root.index()) };
        copy.nodes.push(Node { value: value(&self[root]), ..Node::default() });
        let mut copied_to = vec![None; self.len()];
        copied_to[root.index()] = Some(NodeId::ROOT);
        for (index, node) in self.nodes.iter().enumerate().skip(root.index() + 1) {
            if let Some((parent, token)) = node.edge
                && let Some(parent) = copied_to[parent.index()]
            {
                copied_to[index] = Some(copy.push(parent, token, value(&node.value)));
            }
        }
        copy
    }

    /// The child of `parent` for `token`, which is added if it is new.
    pub(crate) fn grow(&mut self, parent: NodeId, token: Token) -> NodeId {
        self.child(parent, token).unwrap_or_else(|| self.push(parent, token, T::default()))
    }

    fn push(&mut self, parent: NodeId, token: Token, value: T) -> NodeId {
        let node = NodeId(self.nodes.len() as u32);
        let older_sibling = self.nodes[parent.index()].newest_child.replace(node);
        let edge = Some((parent, token));
        self.nodes.push(Node { edge, newest_child: None, older_sibling, value });
        node
    }

    /// The text has grown by `tokens`: keeps what continues them, and drops what contradicts them.
    pub(crate) fn advance(&mut self, tokens: &[Token]) {
        match self.find(tokens) {
            Some(NodeId::ROOT) => {}
            Some(root) => self.keep(root, |_| true),
            None => *self = Self::default(),
        }
    }

    /// Makes `root` the root of the tree, and keeps only its `wanted` descendants. A node that is not
    /// wanted is removed with everything under it, wanted or not. The nodes are renumbered.
    pub(crate) fn keep(&mut self, root: NodeId, wanted: impl Fn(&T) -> bool) {
        let old = std::mem::take(self).nodes;
        let mut moved_to = vec![None; old.len()];
        for (index, Node { edge, value, .. }) in old.into_iter().enumerate().skip(root.index()) {
            if index == root.index() {
                self[NodeId::ROOT] = value;
                moved_to[index] = Some(NodeId::ROOT);
            } else if let Some((parent, token)) = edge
                && let Some(parent) = moved_to[parent.index()]
                && wanted(&value)
            {
                moved_to[index] = Some(self.push(parent, token, value));
            }
        }
    }

    /// For each node, the product of `factor` over the path from `top` down to it: one for `top`
    /// itself, and zero for a node that is not under it.
    pub(crate) fn products(&self, top: NodeId, factor: impl Fn(&T) -> f32) -> Vec<f32> {
        self.products_from(&[(top, 1.0)], factor)
    }

    /// The same from several `tops`, each with a product to start from.
    pub(crate) fn products_from(
        &self,
        tops: &[(NodeId, f32)],
        factor: impl Fn(&T) -> f32,
    ) -> Vec<f32> {
        let mut products = vec![0.0; self.len()];
        tops.iter().for_each(|&(top, product)| products[top.index()] = product);
        let first = tops.iter().map(|(top, _)| top.index()).min().unwrap_or(self.len());
        for (index, node) in self.nodes.iter().enumerate().skip(first + 1) {
            if let Some((parent, _)) = node.edge {
                products[index] += products[parent.index()] * factor(&node.value);
            }
        }
        products
    }
}

impl<T> Index<NodeId> for Tree<T> {
    type Output = T;

    fn index(&self, node: NodeId) -> &T {
        &self.nodes[node.index()].value
    }
}

impl<T> IndexMut<NodeId> for Tree<T> {
    fn index_mut(&mut self, node: NodeId) -> &mut T {
        &mut self.nodes[node.index()].value
    }
}
