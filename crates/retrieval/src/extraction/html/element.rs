//! An element of a parsed page, which knows where it stands in the tree.

use markup5ever_rcdom::{Handle, NodeData};
use simplecss::{AttributeOperator, PseudoClass};

/// The tree's own nodes would have to be searched for among their siblings, at each match of a selector.
#[derive(Clone, Copy)]
pub(super) struct Element<'a> {
    pub(super) node: &'a Handle,
    pub(super) parent: Option<&'a Element<'a>>,
    /// The nodes before it, under the same parent.
    earlier: &'a [Handle],
}

impl<'a> Element<'a> {
    pub(super) fn root(node: &'a Handle) -> Self {
        Self { node, parent: None, earlier: &[] }
    }

    /// Empty for a node that is not an element.
    pub(super) fn name(&self) -> &'a str {
        name_of(self.node)
    }

    pub(super) fn attribute(&self, name: &str) -> Option<String> {
        attribute_of(self.node, name)
    }

    pub(super) fn number(&self, attribute: &str) -> Option<i32> {
        self.attribute(attribute)?.trim().parse().ok()
    }

    /// Visits every child node, whether or not it is an element.
    pub(super) fn each_child(&self, mut visit: impl FnMut(Element)) {
        let children = self.node.children.borrow();
        for (at, node) in children.iter().enumerate() {
            visit(Element { node, parent: Some(self), earlier: &children[..at] });
        }
    }
}

impl simplecss::Element for Element<'_> {
    fn parent_element(&self) -> Option<Self> {
        self.parent.copied().filter(|it| !it.name().is_empty())
    }

    fn prev_sibling_element(&self) -> Option<Self> {
        let at = self.earlier.iter().rposition(|it| !name_of(it).is_empty())?;
        Some(Self { node: &self.earlier[at], parent: self.parent, earlier: &self.earlier[..at] })
    }

    fn has_local_name(&self, name: &str) -> bool {
        self.name().eq_ignore_ascii_case(name)
    }

    fn attribute_matches(&self, name: &str, operator: AttributeOperator) -> bool {
        let NodeData::Element { attrs, .. } = &self.node.data else { return false };
        let attributes = attrs.borrow();
        attributes.iter().filter(|it| &*it.name.local == name).any(|it| match operator {
            AttributeOperator::Contains(word) => {
                it.value.split_ascii_whitespace().any(|it| it == word)
            }
            _ => operator.matches(&it.value),
        })
    }

    fn pseudo_class_matches(&self, class: PseudoClass) -> bool {
        matches!(class, PseudoClass::FirstChild) && self.prev_sibling_element().is_none()
    }
}

pub(super) fn name_of(node: &Handle) -> &str {
    if let NodeData::Element { name, .. } = &node.data { &name.local } else { "" }
}

pub(super) fn attribute_of(node: &Handle, name: &str) -> Option<String> {
    let NodeData::Element { attrs, .. } = &node.data else { return None };
    attrs.borrow().iter().find(|it| &*it.name.local == name).map(|it| it.value.to_string())
}

/// A node and all that it holds, in the page's order, each with its depth.
pub(super) fn descendants(node: &Handle) -> impl Iterator<Item = (Handle, usize)> {
    let mut waiting = vec![(node.clone(), 0)];
    std::iter::from_fn(move || {
        let (node, depth) = waiting.pop()?;
        waiting.extend(node.children.borrow().iter().rev().map(|it| (it.clone(), depth + 1)));
        Some((node, depth))
    })
}

/// All the text in a node, whether or not it is shown.
pub(super) fn text_of(node: &Handle) -> String {
    let mut text = String::new();
    for (node, _) in descendants(node) {
        match &node.data {
            NodeData::Text { contents } => text += &contents.borrow(),
            _ => text.push(' '),
        }
    }
    text
}
